//! Reading a trace: CSV with the header `at_us,payer,payee,amount,kind`, and optionally `gateway`.

use std::path::Path;

use super::Row;
use crate::usage::Usage;

/// The rows of the file, each checked.
pub fn rows(path: &Path) -> Result<impl Iterator<Item = Result<Row, Usage>> + Send + use<>, Usage> {
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_path(path);
    let mut reader = reader.map_err(|error| Usage::in_file(path, error))?;
    let header = reader.headers().map_err(|error| Usage::in_file(path, error))?;
    if !header.iter().take(5).eq(["at_us", "payer", "payee", "amount", "kind"]) {
        return Err(Usage::in_file(path, "the header must be at_us,payer,payee,amount,kind[,gateway]"));
    }
    let (path, mut last_us) = (path.to_owned(), 0);
    Ok(reader.into_deserialize().zip(2u64..).map(move |(row, line)| {
        let row: Row = row.map_err(|error| Usage::in_file(&path, error))?;
        if row.at_us < std::mem::replace(&mut last_us, row.at_us) {
            return Err(Usage::in_file(&path, format!("line {line}: rows must be sorted by at_us")));
        }
        if row.amount == 0 {
            return Err(Usage::in_file(&path, format!("line {line}: the amount must be above zero")));
        }
        Ok(row)
    }))
}
