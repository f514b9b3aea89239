//! The network's currency. Amounts are whole minor units everywhere; this says how to show them to people.

use serde::{Deserialize, Serialize};

use crate::units::Amount;

/// No currency has more, and 10 to this power fits in an amount.
const MAX_DECIMALS: u8 = 18;

/// What a network's amounts count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// Its ISO 4217 code, such as `EUR`.
    pub code: String,
    /// How many digits of an amount come after the decimal point.
    pub decimals: u8,
}

impl Currency {
    /// An amount as people write it, such as `12.50 EUR`.
    pub fn format(&self, amount: Amount) -> String {
        let decimals = usize::from(self.decimals);
        let digits = format!("{:0width$}", amount.0, width = decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        format!("{whole}{}{fraction} {}", if decimals > 0 { "." } else { "" }, self.code)
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.code.len() == 3
            && self.code.bytes().all(|it| it.is_ascii_uppercase())
            && self.decimals <= MAX_DECIMALS
    }
}

/// ISO 4217 keeps this code for tests, so a file that names no currency cannot pass for real money.
impl Default for Currency {
    fn default() -> Self {
        Self { code: "XTS".to_owned(), decimals: 2 }
    }
}
