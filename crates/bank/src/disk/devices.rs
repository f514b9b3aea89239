//! What the system says of the disks under a bank's folders.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{major, minor, statvfs};
use tallyline_service::Monitor;

const BETWEEN_LOOKS: Duration = Duration::from_secs(10);

/// Shows how much room the fuller of the folders' disks has.
pub async fn watch_room(folders: [PathBuf; 2], monitor: Monitor) -> crate::Result<Infallible> {
    let gauge = monitor.gauge("bank_disk_free_bytes", "Room left on the fuller of the bank's two disks");
    loop {
        let room = |folder: &PathBuf| statvfs(folder).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize));
        gauge.set(room(&folders[0]).min(room(&folders[1])).try_into().unwrap_or(i64::MAX));
        tokio::time::sleep(BETWEEN_LOOKS).await;
    }
}

/// Whether the file systems with these device numbers are one, or are partitions or volumes with a disk in common.
pub fn share_a_disk(one: u64, other: u64) -> bool {
    let disks =
        |device| disks_under(Path::new(&format!("/sys/dev/block/{}:{}", major(device), minor(device))));
    one == other || !disks(one).is_disjoint(&disks(other))
}

/// `device` is a link to its folder in sysfs. A file system in memory or on the network has none.
fn disks_under(device: &Path) -> BTreeSet<PathBuf> {
    let Ok(mut device) = device.canonicalize() else { return BTreeSet::new() };
    if device.join("partition").exists() {
        device.pop();
    }
    let parts = device.join("slaves").read_dir().into_iter().flatten().flatten();
    let disks: BTreeSet<_> = parts.flat_map(|part| disks_under(&part.path())).collect();
    if disks.is_empty() { [device].into() } else { disks }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_and_volumes_are_traced_to_their_disks() {
        let system = tempfile::tempdir().unwrap();
        let at = |path: &str| system.path().canonicalize().unwrap().join(path);
        for folder in ["sda/sda1/partition", "sda/sda2/partition", "sdb/sdb1/partition", "dm-0/slaves"] {
            std::fs::create_dir_all(at(folder)).unwrap();
        }
        std::os::unix::fs::symlink(at("sda/sda2"), at("dm-0/slaves/sda2")).unwrap();
        for (device, disk) in
            [("sda/sda1", Some("sda")), ("dm-0", Some("sda")), ("sdb/sdb1", Some("sdb")), ("0:7", None)]
        {
            assert_eq!(disks_under(&at(device)), BTreeSet::from_iter(disk.map(at)));
        }
    }
}
