//! Keeps a small daemon's resident size near what it is using, and a large one's threads from waiting for the allocator.
//!
//! Left alone, glibc keeps a heap for each thread, as large as that thread ever needed. A change of queries or a crowd
//! of guests needs much memory for a moment, and each one would land on another heap and stay there. So those heaps are
//! few, and are trimmed. But a trim stops every thread that wants the heap, for longer the larger it is. So a root or a hub that
//! outgrows [`LARGE`] takes all further memory from mimalloc: journal/large-heaps.md.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;

/// No root or hub of Coldway's size comes to this.
const LARGE: usize = 384 << 20;
/// A root that is reading a large snapshot grows by 100 MB in this time.
const WEIGH_EVERY: Duration = Duration::from_millis(250);

static HEAP_IS_LARGE: AtomicBool = AtomicBool::new(false);

/// The program's allocator. Each block goes back to where it came from.
pub struct Heap;

#[allow(unsafe_code)]
impl Heap {
    fn is_large() -> bool {
        // Whoever is handed one of mimalloc's blocks is thereby ordered after a thread that saw this set, and it is never cleared.
        HEAP_IS_LARGE.load(Ordering::Relaxed)
    }

    fn is_from_mimalloc(block: *mut u8) -> bool {
        // SAFETY: it takes any address, and reads only its own map of pages.
        Heap::is_large() && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
    }
}

// SAFETY: both are sound allocators, and each is given only its own blocks, with their layouts.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if Heap::is_large() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if Heap::is_large() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match Heap::is_from_mimalloc(block) {
            true => unsafe { MiMalloc.dealloc(block, layout) },
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match Heap::is_from_mimalloc(block) {
            true => unsafe { MiMalloc.realloc(block, layout, size) },
            false => unsafe { System.realloc(block, layout, size) },
        }
    }
}

/// The bytes of this process that are in memory, and in no file.
pub fn resident() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB"));
    kilobytes.and_then(|text| text.parse::<usize>().ok()).unwrap_or(0) << 10
}

/// For a role whose memory grows with the fleet. Call it after [`keep_small`].
pub fn allow_to_grow() {
    std::thread::spawn(|| {
        while resident() < LARGE {
            std::thread::sleep(WEIGH_EVERY);
        }
        HEAP_IS_LARGE.store(true, Ordering::Relaxed);
    });
}

/// Call before any thread is started. Threads that share one of the `heaps` wait for each other.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
pub fn keep_small(heaps: i32) {
    /// A trim takes some milliseconds, and pages that are wanted again must be faulted in.
    const TRIM_EVERY: Duration = Duration::from_secs(5);
    /// Other threads wait meanwhile, so a larger heap is trimmed less often.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Tests have the system's allocator, so nothing else here goes through [`Heap`].
    #[test]
    #[allow(unsafe_code)]
    fn blocks_from_before_and_after_the_change_go_back_to_their_own_allocators() {
        let sizes = [1, 24, 1000, 70_000, 200_001, 5_000_001, 70_000_001];
        let layouts = sizes.into_iter().flat_map(|size| [1, 8, 4096].map(|align| Layout::from_size_align(size, align)));
        // SAFETY: no layout is empty, and each block is used within its size, and freed once.
        let take = || layouts.clone().flatten().map(|layout| (unsafe { Heap.alloc_zeroed(layout) }, layout));
        let earlier = Vec::from_iter(take());
        HEAP_IS_LARGE.store(true, Ordering::Relaxed);
        let later = Vec::from_iter(take());
        for (blocks, is_later) in [(earlier, false), (later, true)] {
            for (block, layout) in blocks {
                assert_eq!(Heap::is_from_mimalloc(block), is_later);
                unsafe {
                    *block.add(layout.size() - 1) += 7;
                    let grown = Heap.realloc(block, layout, 3 * layout.size());
                    assert_eq!((*grown.add(layout.size() - 1), Heap::is_from_mimalloc(grown)), (7, is_later));
                    Heap.dealloc(grown, Layout::from_size_align(3 * layout.size(), layout.align()).unwrap());
                }
            }
        }
    }
}
