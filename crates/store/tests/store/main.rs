mod faults;
mod fetching;
mod logs;
mod reading;
mod real_disk;
mod room;
