# Replies of Debian 12's Postfix 3.7.11, by input class.
bdat_too_large: 552 5.3.4 Chunk exceeds message size limit
data_too_large: '552 5.3.4 Error: message file too big'
too_many_errors: '421 4.7.0 {hostname} Error: too many errors'
