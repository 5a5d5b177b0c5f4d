# Wi-Fi: settings that ship, and leaving a site that doesn't serve
