//! The reader's decisions, in virtual time.

mod bounds;
mod conflicts;
mod evidence;
mod following;
mod forgetting;
mod missed;
mod model;
mod narrow;
mod resuming;
mod rig;
mod rounds;
mod slow;
mod stage;
mod world;
