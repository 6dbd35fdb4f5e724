package backend

var AddProblems = Diagnosing.addProblems
