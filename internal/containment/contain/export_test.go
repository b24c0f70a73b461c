package contain

// AddLimitedRules lets a test reach the flow limit in less than a minute.
var AddLimitedRules = addLimitedRules
