//! Values that people type as options.

use tallyline_protocol::pasted;

/// An amount in minor units. `12.50` is refused and not converted, since `12` must go on meaning twelve cents.
pub fn amount(text: &str) -> Result<u64, String> {
    match pasted::trim(text).parse::<u64>() {
        Ok(0) => Err("an amount is at least 1".to_owned()),
        Ok(amount) => Ok(amount),
        Err(error) if *error.kind() == std::num::IntErrorKind::PosOverflow => {
            Err(format!("an amount is at most {} minor units", u64::MAX))
        }
        Err(_) => {
            Err("give a whole number of minor units, such as cents, in digits alone: 12.50 is 1250"
                .to_owned())
        }
    }
}
