# Two kept calls of different gates became calls of one

**Found by** a tester of the clients.

**How it showed.** With own gates `h` and `h_custom`, or a standard gate that the file defines anew after using it, two conditioned calls
came back as calls of one gate. The result was unequal and verified.

**Cause.** Fences are numbered by their text, and only the first of each text recorded its gates. `_custom` was appended without asking whether that name was free.

**Fix.** Every fence records its gates, so two of one name are refused. A renamed gate gets a free name.

**Cost.** None.

**Test.** `two_gates_never_share_a_name_in_a_result`.
