//! Keeps a daemon's resident size near what it is using.
//!
//! Left alone, glibc keeps a heap for each thread, as large as that thread ever needed. A change of queries or a crowd
//! of guests needs much memory for a moment, and each one would land on another heap and stay there.

/// Call before any thread is started. Threads that share one of the `heaps` wait for each other.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
pub fn keep_small(heaps: i32) {
    /// A trim takes some milliseconds, and pages that are wanted again must be faulted in.
    const TRIM_EVERY: std::time::Duration = std::time::Duration::from_secs(5);
    /// Other threads wait meanwhile, so a heap of gigabytes is trimmed less often.
    const REST_PER_TRIM: u32 = 200;
    // SAFETY: these take no pointers.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 128 << 10);
        libc::mallopt(libc::M_ARENA_MAX, heaps);
    }
    std::thread::spawn(|| {
        let mut rest = TRIM_EVERY;
        loop {
            std::thread::sleep(rest);
            let started = std::time::Instant::now();
            // SAFETY: it takes no pointer, and locks each heap as it goes.
            unsafe { libc::malloc_trim(0) };
            rest = (REST_PER_TRIM * started.elapsed()).clamp(TRIM_EVERY, 12 * TRIM_EVERY);
        }
    });
}

/// Other C libraries give memory back by themselves.
#[cfg(not(target_env = "gnu"))]
pub fn keep_small(_heaps: i32) {}

/// The opposite, for a command that takes and frees gigabytes a second. Pages that were given back would have to be faulted in again.
#[allow(unsafe_code)]
pub fn keep_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these take no pointers.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 16 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 30);
        libc::mallopt(libc::M_ARENA_MAX, 8);
    }
}
