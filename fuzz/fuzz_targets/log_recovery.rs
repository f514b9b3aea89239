//! However a log's files are damaged, no record reads back wrong, and the log can be written again.
#![no_main]

use std::sync::Arc;

use tallyline_store::{FaultyDisk, Log, Options};

/// A file, a kind of damage, a position in the file, and a value.
type Damage = (u8, u8, u16, u16);

fn contents(number: u64) -> Vec<u8> {
    vec![number as u8; number as usize * 7]
}

fn open(disk: &FaultyDisk) -> Log {
    Log::open(Arc::new(disk.clone()), Options { segment_bytes: 500 }).unwrap()
}

fn append(log: &mut Log) {
    log.append(&log.next().to_le_bytes(), &[&contents(log.next())]).unwrap();
    log.sync().unwrap();
}

fn damage(disk: &FaultyDisk, (file, kind, position, value): Damage) {
    let mut files = disk.snapshot();
    let everything = files.values().flatten().copied().collect::<Vec<_>>();
    let Some(name) = files.keys().cycle().nth(file.into()).cloned() else { return };
    let bytes = files.get_mut(&name).unwrap();
    let (position, value) = (usize::from(position) % (bytes.len() + 1), usize::from(value));
    match kind % 5 {
        0 => bytes.iter_mut().skip(position).take(1).for_each(|byte| *byte ^= value as u8),
        1 => bytes.iter_mut().skip(position).take(value).for_each(|byte| *byte = 0),
        2 => bytes.truncate(position),
        3 => drop(bytes.splice(position.., everything.into_iter().skip(value).take(1000))),
        _ => drop(files.remove(&name)),
    }
    disk.restore(&files);
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Damage>)| {
    let disk = FaultyDisk::new();
    let mut log = open(&disk);
    (0..input.0 % 20).for_each(|_| append(&mut log));
    input.1.into_iter().take(8).for_each(|step| damage(&disk, step));

    let mut log = open(&disk);
    append(&mut log);
    let reader = open(&disk).reader();
    assert!(reader.read(log.next() - 1).is_ok());
    for number in reader.first()..reader.next() {
        assert!(reader.head(number).ok().is_none_or(|head| head[..] == number.to_le_bytes()));
        assert!(reader.read(number).ok().is_none_or(|record| record.payload == contents(number)));
    }
});
