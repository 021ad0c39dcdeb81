//! A library to preload. It kills its process in place of the sync, rename or removal that `DIE_AT` counts to.
//! `empty folder` stands for the first removal of one.

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

const RTLD_NEXT: isize = -1;
const SIGKILL: c_int = 9;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *const c_void;
    safe fn raise(signal: c_int) -> c_int;
}

fn step(removes_folder: bool) {
    static STEPS: AtomicU32 = AtomicU32::new(1);
    let at = std::env::var("DIE_AT").unwrap_or_default();
    if at == STEPS.fetch_add(1, SeqCst).to_string() || removes_folder && at == "empty folder" {
        raise(SIGKILL);
    }
}

macro_rules! steps {
    ($($name:ident($($argument:ident: $kind:ty),*) => $removes_folder:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> c_int {
            step($removes_folder);
            // SAFETY: the system's function has this signature, and gets the caller's arguments.
            unsafe {
                let real = dlsym(RTLD_NEXT as _, concat!(stringify!($name), "\0").as_ptr().cast());
                std::mem::transmute::<_, unsafe extern "C" fn($($kind),*) -> c_int>(real)($($argument),*)
            }
        }
    )*};
}

steps! {
    fsync(file: c_int) => false;
    fdatasync(file: c_int) => false;
    rename(from: *const c_char, to: *const c_char) => false;
    unlinkat(folder: c_int, name: *const c_char, flags: c_int) => flags != 0;
}
