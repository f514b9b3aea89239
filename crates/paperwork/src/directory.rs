//! Which address stands for each IBAN.

use foldhash::HashMap;
use tallyline_protocol::{Account, pasted};

use crate::sheet::Sheet;
use crate::{Faults, quoted};

/// A payer's own list of its payees' IBANs and addresses.
#[derive(Clone, Debug, Default)]
pub struct Directory(HashMap<String, Account>);

impl Directory {
    /// Reads a CSV file with the columns `iban` and `address`.
    pub fn read(file: &[u8]) -> Result<Self, Faults> {
        let file = pasted::file(file);
        let sheet = Sheet::new(&file, &["iban", "address"])?;
        let (ibans, addresses, mut known) =
            (sheet.required("iban")?, sheet.required("address")?, HashMap::default());
        sheet.each(|row| {
            let (iban, account) = (row.text(ibans)?, address(row.text(addresses)?)?);
            match known.insert(compact(iban), account) {
                _ if iban.is_empty() => Err("it has no IBAN".to_owned()),
                Some(other) if other != account => {
                    Err(format!("{} has another address in an earlier row", quoted(iban)))
                }
                _ => Ok(()),
            }
        })?;
        Ok(Self(known))
    }

    /// An address that comes with an IBAN, which may be empty or unknown. It fails if the IBAN is known to be another's.
    pub(crate) fn confirm(&self, text: &str, iban: &str) -> Result<Account, String> {
        let account = address(text)?;
        match self.0.get(&compact(iban)).filter(|&&listed| listed != account) {
            Some(listed) => Err(format!(
                "it names two payees: {account}, and the IBAN {}, which is {listed}",
                quoted(iban)
            )),
            None => Ok(account),
        }
    }

    /// The address of an IBAN, however that is spaced.
    pub fn find(&self, iban: &str) -> Result<Account, String> {
        self.0.get(&compact(iban)).copied().ok_or_else(|| match self.0.is_empty() {
            true => format!("the IBAN {} needs a directory: give --directory a CSV file with the columns iban and address", quoted(iban)),
            false => format!("the IBAN {} is not in the directory", quoted(iban)),
        })
    }
}

fn address(text: &str) -> Result<Account, String> {
    text.parse().map_err(|error| format!("{} is not an address: {error}", quoted(text)))
}

fn compact(iban: &str) -> String {
    pasted::code(iban).to_uppercase()
}
