//! The reader's decisions, in virtual time.

mod bounds;
mod conflicts;
mod evidence;
mod following;
mod forgetting;
mod model;
mod recall;
mod stage;
mod world;
