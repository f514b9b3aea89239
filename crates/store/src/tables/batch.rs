//! Changes to several tables that are made together, in the form in which they are logged.

/// Changes that are made all together or not at all. Of two to one row, the later counts.
#[derive(Clone, Debug, Default)]
pub struct Batch(pub(super) Vec<u8>);

/// A table, a key, and its new value or `None` if it is removed.
pub(super) type Change<'a> = (u8, &'a [u8], Option<&'a [u8]>);

const REMOVED: u32 = u32::MAX;

impl Batch {
    /// Sets a row. A key has from 1 to 65,535 bytes.
    pub fn insert(&mut self, table: u8, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let value = value.as_ref();
        self.push(table, key.as_ref(), value.len().try_into().expect("a value is under 4 GiB"));
        self.0.extend(value);
    }

    /// Removes a row, if it is there.
    pub fn remove(&mut self, table: u8, key: impl AsRef<[u8]>) {
        self.push(table, key.as_ref(), REMOVED);
    }

    fn push(&mut self, table: u8, key: &[u8], value_bytes: u32) {
        let key_bytes =
            u16::try_from(key.len()).ok().filter(|&bytes| bytes > 0).expect("a key has a fit length");
        self.0.push(table);
        self.0.extend(key_bytes.to_le_bytes());
        self.0.extend(value_bytes.to_le_bytes());
        self.0.extend(key);
    }
}

/// Takes the first change off a logged batch.
pub(super) fn take_change<'a>(batch: &mut &'a [u8]) -> Option<Change<'a>> {
    let &[table, k0, k1, v0, v1, v2, v3] = batch.split_off(..7)? else { return None };
    let key = batch.split_off(..u16::from_le_bytes([k0, k1]).into())?;
    match u32::from_le_bytes([v0, v1, v2, v3]) {
        REMOVED => Some((table, key, None)),
        bytes => Some((table, key, Some(batch.split_off(..bytes as usize)?))),
    }
}
