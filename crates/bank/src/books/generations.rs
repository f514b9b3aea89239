//! An account's generations: which order began each, and what that order replaced.

use tallyline_api::bank::State;
use tallyline_protocol::{Generation, PublicKey};

use super::{Books, Control, Key, OPENING, Rows, Standing, Table};
use crate::Result;

/// What an order that stops the holder says that it replaces. No account has this generation, so no order is taken for its copy.
pub const WHATEVER_CAME_BEFORE: Generation = Generation(0);

/// What an order other than a freeze or a closing says that it replaces.
///
/// An earlier release's freeze named the last generation too. So an order that finds an account frozen and changes nothing would look
/// like such a freeze, and sets the top bit, which no generation has.
pub fn written_as_replaced(generation: Generation, before: Control, after: Control) -> Generation {
    if before == after && after.state == State::Frozen { not_by_a_freeze(generation) } else { generation }
}

fn not_by_a_freeze(generation: Generation) -> Generation {
    Generation(generation.0 | 1 << 63)
}

/// An order that has been carried out.
#[derive(Clone, Copy, Debug)]
pub struct Succession {
    /// The control that it found.
    pub before: Control,
    /// The control that it left.
    pub after: Control,
    /// The generation that it began.
    pub began: Generation,
}

impl<R: Rows> Books<R> {
    /// The order that named this generation, and replaced it. One that may have frozen a frozen account does not count.
    pub fn succession(&self, account: &PublicKey, replaces: Generation) -> Result<Option<Succession>> {
        let control = |generation| match generation {
            OPENING => Ok(Some(Control::default())),
            _ => self.read(&Key::generation(account, generation)),
        };
        let Some(before) = control(replaces)? else { return Ok(None) };
        let successor = |written| self.read::<Generation>(&Key::successor(account, written));
        let [plain, marked] = [replaces, not_by_a_freeze(replaces)];
        let (began, written) = (successor(plain)?, plain).max((successor(marked)?, marked));
        let Some(began) = began else { return Ok(None) };
        let after = control(began)?.filter(|&after| written_as_replaced(replaces, before, after) == written);
        Ok(after.map(|after| Succession { before, after, began }))
    }

    pub(super) fn begin_generation(
        &mut self,
        account: &PublicKey,
        generation: Generation,
        replaces: Generation,
        control: Control,
    ) -> Result<()> {
        // An earlier release kept no row for the generation that it began last.
        let last = self.standing(account)?;
        if last.generation > OPENING {
            self.write(Key::generation(account, last.generation), &last.control);
        }
        self.write(Key::generation(account, generation), &control);
        let successor = Key::successor(account, replaces);
        if replaces != WHATEVER_CAME_BEFORE && self.read(&successor)? < Some(generation) {
            self.write(successor, &generation);
        }
        self.change_generations(account, |standing| {
            if generation > standing.generation {
                standing.generation = generation;
                standing.control = control;
            }
        })
    }

    pub(super) fn change_generations(
        &mut self,
        account: &PublicKey,
        change: impl FnOnce(&mut Standing),
    ) -> Result<()> {
        let standing = self.standing_mut(account)?;
        change(standing);
        let row = standing.awaits_revocation().then_some(&account.0[..]);
        self.rows.set(Table::Unrevoked.key(&[&account.0]), row);
        Ok(())
    }
}
