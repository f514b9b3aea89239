//! What each thread of a process has used. One thread that takes 2 µs a payment limits its process to 500,000 a second.

use std::collections::BTreeMap;

/// The CPU microseconds of a process's living threads, summed by their names. The first thread is `main`.
pub(super) fn cpu_us(pid: u32) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let is_first = thread.file_name() == *pid.to_string();
        let name = if is_first { "main".to_owned() } else { read("comm").trim().to_owned() };
        let cpu_ns = read("schedstat").split(' ').next().and_then(|field| field.parse::<u64>().ok());
        *totals.entry(name).or_default() += cpu_ns.unwrap_or(0) / 1000;
    }
    totals
}
