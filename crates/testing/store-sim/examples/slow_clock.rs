//! A library to preload, under which a program's clocks and timeouts run slower.
//!
//! A process that also gets that much less of a core behaves as if it had a machine to itself, so
//! one server can stand in for hundreds: see `benchmarks/crowd.py`. `SLOW_CLOCK` holds the factor,
//! and then the monotonic and the real time, in nanoseconds, from which it applies.

#![cfg(target_os = "linux")]
#![allow(missing_docs, clippy::missing_safety_doc)]

use std::sync::LazyLock;

use libc::{c_int, c_long, clockid_t, epoll_event, timespec};

const NANOS: i64 = 1_000_000_000;

struct Slowing {
    factor: f64,
    monotonic_from: i64,
    real_from: i64,
}

static SLOWING: LazyLock<Slowing> = LazyLock::new(|| {
    let text = std::env::var("SLOW_CLOCK").expect("SLOW_CLOCK is set");
    let word = |place| text.split(' ').nth(place).expect("it has three numbers");
    Slowing {
        factor: word(0).parse().expect("a factor"),
        monotonic_from: word(1).parse().expect("nanoseconds"),
        real_from: word(2).parse().expect("nanoseconds"),
    }
});

/// The C library's own function of this name.
macro_rules! original {
    ($name:literal as $type:ty) => {{
        static ADDRESS: LazyLock<usize> =
            LazyLock::new(|| unsafe { libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()) } as usize);
        std::mem::transmute::<usize, $type>(*ADDRESS)
    }};
}

/// `time`, with its distance from `from` multiplied by `factor`.
fn stretch(time: &timespec, from: i64, factor: f64) -> timespec {
    let since = time
        .tv_sec
        .saturating_mul(NANOS)
        .saturating_add(time.tv_nsec)
        - from;
    let nanos = from.saturating_add((since as f64 * factor) as i64);
    timespec {
        tv_sec: nanos / NANOS,
        tv_nsec: nanos % NANOS,
    }
}

/// When `clock` began to run slower, unless it counts processor time.
fn origin(clock: clockid_t) -> Option<i64> {
    match clock {
        libc::CLOCK_MONOTONIC => Some(SLOWING.monotonic_from),
        libc::CLOCK_REALTIME => Some(SLOWING.real_from),
        _ => None,
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: clockid_t, time: &mut timespec) -> c_int {
    type Call = unsafe extern "C" fn(clockid_t, &mut timespec) -> c_int;
    let outcome = unsafe { original!(c"clock_gettime" as Call)(clock, time) };
    if let Some(from) = origin(clock) {
        *time = stretch(time, from, 1.0 / SLOWING.factor);
    }
    outcome
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: &timespec,
    _left: *mut timespec,
) -> c_int {
    type Call = unsafe extern "C" fn(clockid_t, c_int, &timespec, *mut timespec) -> c_int;
    let from = origin(clock).filter(|_| flags & libc::TIMER_ABSTIME != 0);
    let time = stretch(time, from.unwrap_or(0), SLOWING.factor);
    unsafe { original!(c"clock_nanosleep" as Call)(clock, flags, &time, std::ptr::null_mut()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nanosleep(time: &timespec, _left: *mut timespec) -> c_int {
    type Call = unsafe extern "C" fn(&timespec, *mut timespec) -> c_int;
    let time = stretch(time, 0, SLOWING.factor);
    unsafe { original!(c"nanosleep" as Call)(&time, std::ptr::null_mut()) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn epoll_wait(
    poll: c_int,
    events: *mut epoll_event,
    count: c_int,
    wait_ms: c_int,
) -> c_int {
    type Call = unsafe extern "C" fn(c_int, *mut epoll_event, c_int, c_int) -> c_int;
    let wait_ms = ((f64::from(wait_ms) * SLOWING.factor) as c_int).max(-1);
    unsafe { original!(c"epoll_wait" as Call)(poll, events, count, wait_ms) }
}

/// Locks and channels wait on futexes through this. Its six arguments come in registers, so it
/// need not be declared variadic.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn syscall(
    number: c_long,
    address: c_long,
    operation: c_long,
    value: c_long,
    timeout: *const timespec,
    fifth: c_long,
    sixth: c_long,
) -> c_long {
    type Call = unsafe extern "C" fn(c_long, ...) -> c_long;
    let from = match (number, operation as c_int & libc::FUTEX_CMD_MASK) {
        (libc::SYS_futex, libc::FUTEX_WAIT) => Some(0),
        (libc::SYS_futex, libc::FUTEX_WAIT_BITSET) => origin(libc::CLOCK_MONOTONIC),
        _ => None,
    };
    let longer = from.and_then(|from| {
        let timeout = unsafe { timeout.as_ref() }?;
        Some(stretch(timeout, from, SLOWING.factor))
    });
    let timeout = longer.as_ref().map_or(timeout, std::ptr::from_ref);
    let call = unsafe { original!(c"syscall" as Call) };
    unsafe { call(number, address, operation, value, timeout, fifth, sixth) }
}
