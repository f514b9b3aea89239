//! `index-trial speed ENGINE` loads an archive's random keys at the peak's rate while a thread looks rows up.
//! `index-trial damage ENGINE` flips a bit and overwrites four bytes at each place in a small store, removes and halves
//! each file, and reads it back.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy};
use redb::ReadableDatabase;
use tallyline_store::{Index, RealDisk, TablesError};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
type Row = ([u8; 24], [u8; 8]);
const TABLE: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("rows");

enum Engine {
    Index(Index),
    Fjall(fjall::Keyspace, #[expect(dead_code)] fjall::Database),
    Redb(redb::Database),
    Rocks(rocksdb::DB, rocksdb::Options),
}

impl Engine {
    fn open(name: &str, folder: &Path, is_new: bool) -> Result<Self> {
        Ok(match name {
            "index" if is_new => Self::Index(Index::create(Arc::new(RealDisk::open(folder)?), 1)?),
            "index" => Self::Index(Index::open(Arc::new(RealDisk::open(folder)?), 1)?),
            "fjall" => {
                let database =
                    fjall::Database::builder(folder).cache_size(64 << 20).worker_threads(1).open()?;
                if !is_new && !database.keyspace_exists("rows") {
                    return Err("the table is gone".into());
                }
                let options = || {
                    fjall::KeyspaceCreateOptions::default()
                        .data_block_compression_policy(CompressionPolicy::all(fjall::CompressionType::None))
                        .index_block_partitioning_policy(PartitioningPolicy::all(true))
                        .filter_policy(FilterPolicy::disabled())
                };
                Self::Fjall(database.keyspace("rows", options)?, database)
            }
            "redb" if is_new => {
                Self::Redb(redb::Builder::new().set_cache_size(64 << 20).create(folder.join("db"))?)
            }
            "redb" => Self::Redb(redb::Database::open(folder.join("db"))?),
            _ => {
                let mut options = rocksdb::Options::default();
                options.create_if_missing(is_new);
                options.set_paranoid_checks(true);
                options.set_compression_type(rocksdb::DBCompressionType::None);
                options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
                options.set_wal_recovery_mode(rocksdb::DBRecoveryMode::AbsoluteConsistency);
                Self::Rocks(rocksdb::DB::open(&options, folder)?, options)
            }
        })
    }

    fn load(&self, rows: &[Row]) -> Result<()> {
        match self {
            Self::Index(index) => {
                let mut load = index.load()?;
                load.add(0, rows.iter().map(|(key, value)| Ok::<_, TablesError>((key, Some(value)))))?;
                load.commit(&[])?;
            }
            Self::Fjall(keyspace, _) => {
                let mut ingestion = keyspace.start_ingestion()?;
                rows.iter().try_for_each(|(key, value)| ingestion.write(key, value))?;
                ingestion.finish()?;
            }
            Self::Redb(database) => {
                let write = database.begin_write()?;
                let mut table = write.open_table(TABLE)?;
                rows.iter().try_for_each(|(key, value)| table.insert(&key[..], &value[..]).map(drop))?;
                drop(table);
                write.commit()?;
            }
            Self::Rocks(database, options) => {
                let (mut writer, path) =
                    (rocksdb::SstFileWriter::create(options), database.path().join("load"));
                writer.open(&path)?;
                rows.iter().try_for_each(|(key, value)| writer.put(key, value))?;
                writer.finish()?;
                let mut options = rocksdb::IngestExternalFileOptions::default();
                options.set_move_files(true);
                database.ingest_external_file_opts(&options, vec![path])?;
            }
        }
        Ok(())
    }

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Index(index) => index.view().get(0, key)?,
            Self::Fjall(keyspace, _) => keyspace.get(key)?.map(|value| value.to_vec()),
            Self::Redb(database) => {
                database.begin_read()?.open_table(TABLE)?.get(key)?.map(|it| it.value().to_vec())
            }
            Self::Rocks(database, _) => database.get(key)?,
        })
    }
}

fn row(number: u64) -> Row {
    let mix = |x: u64| (x ^ (x >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let key = [mix(mix(mix(number + 1))), number * 337, number % 50].map(u64::to_be_bytes);
    (key.as_flattened().try_into().unwrap(), mix(number).to_le_bytes())
}

fn rows(numbers: std::ops::Range<u64>) -> Vec<Row> {
    let mut rows: Vec<_> = numbers.map(row).collect();
    rows.sort_unstable();
    rows
}

fn cpu_seconds(path: &str) -> f64 {
    let stat = fs::read_to_string(path).unwrap();
    stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn speed(name: &str) {
    const ROWS: u64 = 720_000;
    let folder = tempfile::tempdir().unwrap();
    let (engine, loaded) = (Engine::open(name, folder.path(), true).unwrap(), AtomicU64::new(0));
    let (began, mut making) = (Instant::now(), 0.0);
    let (mut waits, reading) = std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            let mut waits = Vec::new();
            while let count @ ..u64::MAX = loaded.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(1));
                let Some(number) =
                    (waits.len() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).checked_rem(count)
                else {
                    continue;
                };
                let ((key, value), asked) = (row(number), Instant::now());
                assert_eq!(engine.get(&key).unwrap().unwrap(), value);
                waits.push(asked.elapsed());
            }
            (waits, cpu_seconds("/proc/thread-self/stat"))
        });
        for load in 0..40 {
            let before = cpu_seconds("/proc/thread-self/stat");
            let rows = rows(load * ROWS..(load + 1) * ROWS);
            making += cpu_seconds("/proc/thread-self/stat") - before;
            engine.load(&rows).unwrap();
            loaded.store((load + 1) * ROWS, Relaxed);
            std::thread::sleep(Duration::from_secs(2 * load + 2).saturating_sub(began.elapsed()));
            if began.elapsed() > Duration::from_secs(90) {
                break;
            }
        }
        making = (cpu_seconds("/proc/self/stat") - making) / loaded.load(Relaxed) as f64;
        let count = loaded.swap(u64::MAX, Relaxed);
        let (waits, reading) = reader.join().unwrap();
        let io = fs::read_to_string("/proc/self/io").unwrap();
        let written: u64 = io.split_whitespace().nth(3).unwrap().parse().unwrap();
        let each = 1e6 * (making - reading / count as f64);
        print!(
            "{name}: {count} rows in {:.0?}, {each:.2} µs and {} bytes written a row; ",
            began.elapsed(),
            written / count
        );
        (waits, reading)
    });
    waits.sort();
    let at = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    let each = 1e6 * reading / waits.len() as f64;
    println!("lookups {each:.0} µs of CPU, p50 {:.0?}, p99 {:.0?}, worst {:.0?}", at(0.5), at(0.99), at(1.0));
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn damage(name: &str) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let engine = Engine::open(name, folder.path(), true).unwrap();
    (0..2).for_each(|load| engine.load(&rows(load * 10..load * 10 + 10)).unwrap());
    drop(engine);
    let read = |path: PathBuf| (fs::read(&path).unwrap(), path);
    let mut whole: Vec<_> = files(folder.path()).into_iter().map(read).collect();
    // fjall's journal is long and blank, and RocksDB never reads its diary or its copy of the options.
    whole.iter_mut().filter(|(bytes, _)| bytes.len() > 16 << 20).for_each(|(bytes, _)| bytes.clear());
    whole.retain(|(_, path)| !["LOG", "OPTIONS"].iter().any(|it| path.to_str().unwrap().contains(it)));
    let try_with = |harmed: &Path, bytes: Option<&[u8]>| {
        fs::remove_dir_all(folder.path()).unwrap();
        for (whole, path) in &whole {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            if path == harmed { bytes } else { Some(&whole[..]) }.inspect(|it| fs::write(path, it).unwrap());
        }
        let mut child = Command::new("timeout");
        child.arg("10").arg(std::env::current_exe().unwrap()).args(["read", name]).arg(folder.path());
        match child.stderr(Stdio::null()).status().unwrap().code() {
            Some(0) => "harmless",
            Some(1) => "refused",
            Some(2) => "WRONG ANSWER",
            _ => "crashed or hung",
        }
    };
    assert_eq!(try_with(Path::new(""), None), "harmless");
    let mut outcomes = std::collections::BTreeMap::<_, u32>::new();
    let places = |bytes: &[u8]| {
        (0..bytes.len()).filter(|&at| name != "redb" || bytes[at] % 255 != 0).collect::<Vec<_>>()
    };
    let step = whole.iter().map(|(bytes, _)| places(bytes).len()).sum::<usize>().div_ceil(1500);
    for (bytes, path) in &whole {
        let flip = |at: usize| [&bytes[..at], &[bytes[at] ^ (1 << (at % 8))], &bytes[at + 1..]].concat();
        let flips = places(bytes).into_iter().step_by(step).map(flip).map(Some);
        let smear = |at: usize| {
            [&bytes[..at], &[0xff; 4][..4.min(bytes.len() - at)], bytes.get(at + 4..).unwrap_or(&[])].concat()
        };
        let smears = places(bytes).into_iter().step_by(step).map(smear).filter(|it| it != bytes).map(Some);
        for harmed in flips.chain(smears).chain([None, Some(bytes[..bytes.len() / 2].to_vec())]) {
            *outcomes.entry(try_with(path, harmed.as_deref())).or_default() += 1;
        }
    }
    println!("{name}: {outcomes:?}");
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    match &*arguments[1] {
        "speed" => speed(&arguments[2]),
        "damage" => damage(&arguments[2]),
        _ => {
            let engine = Engine::open(&arguments[2], Path::new(&arguments[3]), false)?;
            // A later load must also hide an earlier one.
            let mut rows = rows(0..20);
            rows.iter_mut().step_by(2).for_each(|(_, value)| value.reverse());
            engine.load(&rows.iter().copied().step_by(2).collect::<Vec<_>>())?;
            for (key, value) in rows {
                if engine.get(&key)?.is_none_or(|found| found != value) {
                    std::process::exit(2);
                }
            }
            std::process::exit(0);
        }
    }
    Ok(())
}
