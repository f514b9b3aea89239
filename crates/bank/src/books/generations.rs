//! An account's generations: which order began each, and what that order replaced.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Generation, PublicKey};

use super::{Books, Control, Key, OPENING, Rows, Standing, Table};
use crate::Result;

/// What an order that stops the holder says that it replaces. No account has this generation, so no order is taken for its copy.
pub const WHATEVER_CAME_BEFORE: Generation = Generation(0);

/// What the order that began a generation said.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Beginning {
    replaces: Generation,
    control: Control,
}

impl<R: Rows> Books<R> {
    /// The control that an account had before its latest order, if that order replaced this generation.
    pub fn control_replaced(&self, account: &PublicKey, replaces: Generation) -> Result<Option<Control>> {
        let beginning = |generation| self.read::<Beginning>(&Key::generation(account, generation));
        let latest = beginning(self.standing(account)?.generation)?;
        Ok(match replaces {
            _ if latest.is_none_or(|it| it.replaces != replaces) => None,
            WHATEVER_CAME_BEFORE => None,
            OPENING => Some(Control::default()),
            _ => beginning(replaces)?.map(|it| it.control),
        })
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
        let key = Key::generation(account, last.generation);
        if last.generation > OPENING && self.rows.get(&key)?.is_none() {
            self.write(key, &Beginning { replaces: WHATEVER_CAME_BEFORE, control: last.control });
        }
        self.write(Key::generation(account, generation), &Beginning { replaces, control });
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
