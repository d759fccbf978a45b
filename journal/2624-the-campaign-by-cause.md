# The campaign by cause
