package control

// ImageFileFlags are FS_NOATIME_FL and FS_NODUMP_FL. The first keeps the access time of a file
// that Bind has written, as in the image's read-only layers. Together they are hidden from programs.
const ImageFileFlags = 0x80 | 0x40
