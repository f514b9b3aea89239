//! A durable number that only ever rises, kept as the name of an empty file.

use crate::{Disk, Result};

/// It has no contents that could be torn or damaged.
pub struct Watermark {
    extension: String,
    /// 0 if it was never raised.
    pub value: u64,
}

impl Watermark {
    /// Finds the watermark among `names`. A crash may have left lower ones beside it.
    pub fn recover(disk: &dyn Disk, names: &[String], extension: &str) -> Result<Self> {
        let mut mark = Self { extension: extension.to_owned(), value: 0 };
        let parse = |name: &String| name.split_once('.')?.0.parse().ok().filter(|&at| mark.name(at) == *name);
        let mut values: Vec<u64> = names.iter().filter_map(parse).collect();
        values.sort_unstable();
        mark.value = values.pop().unwrap_or(0);
        for superseded in values {
            disk.remove(&mark.name(superseded))?;
        }
        Ok(mark)
    }

    /// Does nothing unless `to` is higher.
    pub fn raise(&mut self, disk: &dyn Disk, to: u64) -> Result<()> {
        if to > self.value {
            disk.create(&self.name(to))?;
            disk.sync()?;
            let superseded = std::mem::replace(&mut self.value, to);
            if superseded > 0 {
                disk.remove(&self.name(superseded))?;
            }
        }
        Ok(())
    }

    /// Saves a sync. A power cut may take the watermark back, even to 0.
    pub fn raise_lazily(&mut self, disk: &dyn Disk, to: u64) -> Result<()> {
        match self.value {
            value if value >= to => return Ok(()),
            0 => disk.create(&self.name(to)).map(drop)?,
            value => disk.rename_empty(&self.name(value), &self.name(to))?,
        }
        self.value = to;
        Ok(())
    }

    fn name(&self, value: u64) -> String {
        format!("{value:020}.{}", self.extension)
    }
}
