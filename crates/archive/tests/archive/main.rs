//! Real archive processes, following scripted validators over real links.

mod behind;
mod cold;
mod committee;
mod fates;
mod faults;
mod fresh;
mod periods;
mod posted;
mod process;
mod recall;
mod receipts;
mod refill;
mod rig;
mod rot;
mod salvage;
mod serving;
