mod expiry;
mod faults;
mod fetching;
mod garbled;
mod logs;
mod reading;
mod real_disk;
mod room;
