mod faults;
mod logs;
mod reading;
mod real_disk;
mod room;
