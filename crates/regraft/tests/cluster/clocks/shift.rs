//! A library to preload. It shifts the time of day by the seconds in the file that `CLOCK_SHIFT` names.

use std::ffi::{c_char, c_int, c_long, c_void};

const CLOCK_REALTIME: c_int = 0;
const RTLD_NEXT: isize = -1;

type GetTime = unsafe extern "C" fn(c_int, *mut [c_long; 2]) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> GetTime;
}

fn shift() -> Option<c_long> {
    let text = std::fs::read_to_string(std::env::var_os("CLOCK_SHIFT")?).ok()?;
    text.parse().ok()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut [c_long; 2]) -> c_int {
    // SAFETY: the system's function has this signature, and the caller's `time` is valid.
    unsafe {
        let outcome = dlsym(RTLD_NEXT as *mut c_void, c"clock_gettime".as_ptr())(clock, time);
        if clock == CLOCK_REALTIME {
            (*time)[0] += shift().unwrap_or(0);
        }
        outcome
    }
}
