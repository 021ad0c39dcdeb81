# A frame with one flipped bit was lost if it followed worse damage

**Found by** the tester of the store, by reading, and shown by a tester of the record. Both are models.

**How it showed.** On each of a diff's three holders its frame had one flipped bit, and the frame before it worse damage. The diff was then on no replica, and the fresh best went from 4 to 6.

**Cause.** The search for the next frame took only intact ones.

**Fix.** It takes any place where a length and an event agree but for one bit, and tries the correction there. Trying it wherever a length fits would be shorter, but by estimate takes minutes over a large torn frame.

**Cost.** The search through a gap is slower. A bit that hides the event's length is sought only in its first 256 bytes.

**Test.** `any_flipped_bit_is_corrected_in_a_frame_that_follows_a_lost_one`
